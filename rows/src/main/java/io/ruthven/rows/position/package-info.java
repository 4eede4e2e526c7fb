/**
 * The position table: one sorted table of copy-on-write pages per shard, sharded by account. Pages hold their rows in
 * the encoding of a cut.
 *
 * <p>The sequencer thread queues deltas, reads and snapshot markers in log order. Worker tasks drain the queues, so the
 * table is not on the acknowledgement path. A snapshot is immutable and any thread may read it.
 */
@NullMarked
package io.ruthven.rows.position;

import org.jspecify.annotations.NullMarked;
