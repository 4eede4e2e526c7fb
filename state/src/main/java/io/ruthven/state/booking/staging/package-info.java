/** The leader's side of a staged plan. The sequencer and one worker use a plan in turn; no replicated state is here. */
@NullMarked
package io.ruthven.state.booking.staging;

import org.jspecify.annotations.NullMarked;
