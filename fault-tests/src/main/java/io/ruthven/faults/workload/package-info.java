/**
 * Drives a cluster through the public client and records a history. Each activity has a thread; results arrive on the
 * clients' event loops.
 */
@NullMarked
package io.ruthven.faults.workload;

import org.jspecify.annotations.NullMarked;
