/** The deterministic state machine, which the sequencer thread owns. It reads no clock and starts no thread. */
@NullMarked
package io.ruthven.state;

import org.jspecify.annotations.NullMarked;
