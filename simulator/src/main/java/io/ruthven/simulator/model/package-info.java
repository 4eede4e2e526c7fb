/**
 * A naive model of the booking rules, in {@link java.math.BigDecimal} and linear scans. It shares only the command types
 * with the product. Runs on the simulation's thread.
 */
@NullMarked
package io.ruthven.simulator.model;

import org.jspecify.annotations.NullMarked;
