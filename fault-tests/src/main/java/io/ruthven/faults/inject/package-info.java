/** Injects faults into local replica processes, from the caller's thread. Each proxied connection has two threads. */
@NullMarked
package io.ruthven.faults.inject;

import org.jspecify.annotations.NullMarked;
