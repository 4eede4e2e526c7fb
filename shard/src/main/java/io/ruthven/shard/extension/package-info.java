/** The interfaces through which a feature of a shard server sees markers, requests and copies. */
@NullMarked
package io.ruthven.shard.extension;

import org.jspecify.annotations.NullMarked;
