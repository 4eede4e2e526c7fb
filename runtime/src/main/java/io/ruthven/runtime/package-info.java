/**
 * Time, threads and sockets as interfaces. The replica and the client reach them only through {@link
 * io.ruthven.runtime.Platform}, so the simulator can run both on one thread from a seed.
 */
@NullMarked
package io.ruthven.runtime;

import org.jspecify.annotations.NullMarked;
