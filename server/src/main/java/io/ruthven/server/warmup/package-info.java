/** The start-up warm-up of the JVM. It runs on its own threads and shares no state with the process's replica. */
@NullMarked
package io.ruthven.server.warmup;

import org.jspecify.annotations.NullMarked;
