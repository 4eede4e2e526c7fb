/** The file in which a worker passes the risk of its slices to a reducer, and the reducer. See docs/risk.md. */
@NullMarked
package io.ruthven.risk.partial;

import org.jspecify.annotations.NullMarked;
