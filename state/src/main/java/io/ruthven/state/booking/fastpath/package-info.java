/** Applies the bookings that certainly succeed, without allocation, and decides nothing else. Runs on the sequencer. */
@NullMarked
package io.ruthven.state.booking.fastpath;

import org.jspecify.annotations.NullMarked;
