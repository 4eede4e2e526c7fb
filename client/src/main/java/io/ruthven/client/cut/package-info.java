/**
 * Requests cuts and downloads them, verified, from several replicas in parallel. Each connection has its own event
 * loop, which also hashes the parts that it receives.
 */
@NullMarked
package io.ruthven.client.cut;

import org.jspecify.annotations.NullMarked;
