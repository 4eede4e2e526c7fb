/** Keeps the pages of long reads until their clients have fetched them, on replicas and shard servers. Thread-safe. */
@NullMarked
package io.ruthven.server.read;

import org.jspecify.annotations.NullMarked;
