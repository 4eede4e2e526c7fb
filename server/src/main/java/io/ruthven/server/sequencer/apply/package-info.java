/** Applies committed entries to the state machine on the sequencer, and has workers prepare them. */
@NullMarked
package io.ruthven.server.sequencer.apply;

import org.jspecify.annotations.NullMarked;
