/** Loads accounts and opening positions in batches. Each loader belongs to one thread, which it blocks while the cluster is behind. */
@NullMarked
package io.ruthven.client.load;

import org.jspecify.annotations.NullMarked;
