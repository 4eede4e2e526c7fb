/** Sorts more records than memory holds, through temporary files. Several threads write, and several read. */
@NullMarked
package io.ruthven.cli.load.sort;

import org.jspecify.annotations.NullMarked;
