/** Answers position reads and name lookups from the copies of a shard server. Runs on its loop and row threads. */
@NullMarked
package io.ruthven.shard.read;

import org.jspecify.annotations.NullMarked;
