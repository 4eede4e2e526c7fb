/**
 * Prepares commands for apply on any thread: {@code BatchParser} parses them, {@code FillResolver} adds what stays true
 * whatever the sequencer does meanwhile, including the effects of fills, first amendments and opening positions,
 * and {@code RetryFinder} answers retries. Only this package can write those
 * stages; others read them through {@code PreparedBatch} and set its results.
 */
@NullMarked
package io.ruthven.state.prepare;

import org.jspecify.annotations.NullMarked;
