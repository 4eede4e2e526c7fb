/** Applies the fills, first amendments and opening positions that certainly succeed, and decides nothing else. Runs on the sequencer. */
@NullMarked
package io.ruthven.state.booking.fastpath;

import org.jspecify.annotations.NullMarked;
