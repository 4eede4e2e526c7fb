/**
 * The thread that gives commands their order: it runs Raft, admits submissions, and applies committed entries. It owns
 * the state machine, so nothing here takes a lock. Other threads reach it only through its event loop.
 */
@NullMarked
package io.ruthven.server.sequencer;

import org.jspecify.annotations.NullMarked;
