/** The rules of fills, cancels and corrections, and the recognition of their retries. The rules run on the sequencer. */
@NullMarked
package io.ruthven.state.booking.trade;

import org.jspecify.annotations.NullMarked;
