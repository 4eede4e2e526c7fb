/**
 * The port through which the state machine records applied commands and finds them again by identity, and an in-memory
 * reference implementation. The sequencer thread owns a history; cursors run on any thread.
 */
@NullMarked
package io.ruthven.state.history;

import org.jspecify.annotations.NullMarked;
