/** The synthetic firm and its fills, as immutable pure functions of a seed. Owns no thread. */
@NullMarked
package io.ruthven.loadgen.workload;

import org.jspecify.annotations.NullMarked;
