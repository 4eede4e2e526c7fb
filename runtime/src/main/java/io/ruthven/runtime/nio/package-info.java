/**
 * The production {@link io.ruthven.runtime.Platform}: JDK selectors, sockets and {@code SSLEngine}. On the wire, a
 * frame is a 32-bit little-endian length and that many bytes. Each event loop owns one thread and its connections.
 */
@NullMarked
package io.ruthven.runtime.nio;

import org.jspecify.annotations.NullMarked;
