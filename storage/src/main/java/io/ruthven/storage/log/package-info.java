/**
 * The durable Raft log and hard state. The sequencer calls {@link io.ruthven.storage.log.SegmentedLog}, which never
 * blocks. One thread writes and syncs, one reads entries that have left the cache, and one prepares segment files.
 */
@NullMarked
package io.ruthven.storage.log;

import org.jspecify.annotations.NullMarked;
