/**
 * A cluster of replica processes on this machine, for {@code local}, {@code demo}, {@code bench} and multi-process
 * tests. All state is in the cluster's directory. Every call blocks the calling thread.
 */
@NullMarked
package io.ruthven.cli.local;

import org.jspecify.annotations.NullMarked;
