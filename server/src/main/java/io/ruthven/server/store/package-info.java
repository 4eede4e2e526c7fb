/**
 * Checkpoints and history segments over their lifetime: write, load, transfer, scrub, repair, delete and back up.
 * These files are byte-identical on all replicas, so every kind of recovery is a download by file name. The sequencer
 * calls {@link io.ruthven.server.store.StateStore}; all I/O runs on this package's workers.
 */
@NullMarked
package io.ruthven.server.store;

import org.jspecify.annotations.NullMarked;
