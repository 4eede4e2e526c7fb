/**
 * Raft without I/O, extended so that a voter may restart with an old, empty or corrupt disk (docs/consensus.md).
 *
 * <p>{@link io.ruthven.consensus.RaftNode} is the entry point. It reaches the disk through {@link
 * io.ruthven.consensus.RaftLog} and everything else through {@link io.ruthven.consensus.RaftHost}. Everything here runs
 * on the sequencer thread and never blocks.
 */
@NullMarked
package io.ruthven.consensus;

import org.jspecify.annotations.NullMarked;
