/** Splits, expiries, retirements and their reversals. A worker may compute a plan; the sequencer commits it. */
@NullMarked
package io.ruthven.state.booking.action;

import org.jspecify.annotations.NullMarked;
