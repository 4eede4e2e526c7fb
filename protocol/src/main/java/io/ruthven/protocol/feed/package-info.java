/** The pages in which a replica sends the history of some slices to a shard server or a live book. */
@NullMarked
package io.ruthven.protocol.feed;

import org.jspecify.annotations.NullMarked;
