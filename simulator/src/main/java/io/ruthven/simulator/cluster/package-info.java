/**
 * The production replica and client on the simulated platform. Every applied entry and every answer to a client is
 * checked as it occurs, and a violation is an {@link java.lang.AssertionError}. Runs on the simulation's thread.
 */
@NullMarked
package io.ruthven.simulator.cluster;

import org.jspecify.annotations.NullMarked;
