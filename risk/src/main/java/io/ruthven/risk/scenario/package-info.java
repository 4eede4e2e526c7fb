/** The risk desk's market data files and the scenario profits that follow from them. Immutable once read. */
@NullMarked
package io.ruthven.risk.scenario;

import org.jspecify.annotations.NullMarked;
