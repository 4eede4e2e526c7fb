/** Seeded traffic of gateways, a risk desk and a back office. Runs on the simulation's thread. */
@NullMarked
package io.ruthven.simulator.workload;

import org.jspecify.annotations.NullMarked;
