/** A position keeper on Aeron Cluster, driven by Ruthven's load generator. It does less work per fill than Ruthven: see docs/benchmarks.md. */
@NullMarked
package io.ruthven.benchmarks.aeron;

import org.jspecify.annotations.NullMarked;
