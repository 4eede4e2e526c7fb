/** Seeded, overlapping faults that stay within what the cluster promises to tolerate. Runs on the simulation's thread. */
@NullMarked
package io.ruthven.simulator.fault;

import org.jspecify.annotations.NullMarked;
