/**
 * A {@link io.ruthven.runtime.Platform} in virtual time: threads, sockets and clocks of many processes are events of one
 * seeded {@link io.ruthven.simulator.platform.Scheduler}, and run on the thread that drives it.
 */
@NullMarked
package io.ruthven.simulator.platform;

import org.jspecify.annotations.NullMarked;
