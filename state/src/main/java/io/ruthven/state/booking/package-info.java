/**
 * Decides and applies the commands that change positions, on the sequencer thread. {@code Transaction} holds every rule
 * in plain decimal arithmetic. {@code FillFastPath} applies the fills that certainly succeed and decides nothing else.
 */
@NullMarked
package io.ruthven.state.booking;

import org.jspecify.annotations.NullMarked;
