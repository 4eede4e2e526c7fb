/** The benchmarks, each composed from the steps of the main job. They run on the control thread. */
@NullMarked
package io.ruthven.loadgen.scenario;

import org.jspecify.annotations.NullMarked;
