/** Gateways that send fills on a schedule. Each runs on one event loop and hands results to the verifier. */
@NullMarked
package io.ruthven.loadgen.traffic;

import org.jspecify.annotations.NullMarked;
