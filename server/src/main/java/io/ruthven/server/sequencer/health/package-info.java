/** Measures a voter and assesses the cluster from the statuses of all voters. Runs on the sequencer. */
@NullMarked
package io.ruthven.server.sequencer.health;

import org.jspecify.annotations.NullMarked;
