/**
 * The accounts and rows of one slice, as a shard server holds them. One thread at a time changes a slice; any thread
 * may read a snapshot.
 */
@NullMarked
package io.ruthven.rows.slice;

import org.jspecify.annotations.NullMarked;
