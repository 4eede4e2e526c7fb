/**
 * Runs a replica in a JVM, on real sockets and a real disk: start-up, shutdown and heap management. The heap monitor
 * has its own thread; everything else runs on the caller's.
 */
@NullMarked
package io.ruthven.server.process;

import org.jspecify.annotations.NullMarked;
