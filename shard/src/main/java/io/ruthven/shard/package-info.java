/**
 * The shard server, which applies the feed to its copies of slices and evaluates no rule. Each copy belongs to one {@code
 * row} thread, and all other state to the {@code feed} loop.
 */
@NullMarked
package io.ruthven.shard;

import org.jspecify.annotations.NullMarked;
