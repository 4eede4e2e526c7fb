/** Encodes the answers of reads from snapshots, for replicas and shard servers. Runs on worker threads. */
@NullMarked
package io.ruthven.rows.read;

import org.jspecify.annotations.NullMarked;
