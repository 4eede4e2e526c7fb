/**
 * Deterministic simulation of the production replica and client (docs/simulator.md). A {@link
 * io.ruthven.simulator.Simulation} runs on one thread and is a function of its seed.
 */
@NullMarked
package io.ruthven.simulator;

import org.jspecify.annotations.NullMarked;
