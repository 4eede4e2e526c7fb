/** The slice files in the data directory of a shard server: writing, verification, transfer and deletion. */
@NullMarked
package io.ruthven.shard.file;

import org.jspecify.annotations.NullMarked;
