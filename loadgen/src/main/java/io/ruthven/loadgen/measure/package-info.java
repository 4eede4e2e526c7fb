/** Latency over time, CPU time and the raw limits of the machine. */
@NullMarked
package io.ruthven.loadgen.measure;

import org.jspecify.annotations.NullMarked;
