/**
 * The Java client; see docs/gateway-guide.md. {@link io.ruthven.client.RuthvenClient} is thread-safe. Everything behind
 * it, including the completion of its futures and listeners, runs on one event loop.
 */
@NullMarked
package io.ruthven.client;

import org.jspecify.annotations.NullMarked;
