/** Compares a cut with another cut or with a clearing broker's positions. Runs on the calling thread. */
@NullMarked
package io.ruthven.risk.compare;

import org.jspecify.annotations.NullMarked;
