/** Reads from shard servers, and paged reads on any topology. Runs on the client's event loop. */
@NullMarked
package io.ruthven.client.read;

import org.jspecify.annotations.NullMarked;
