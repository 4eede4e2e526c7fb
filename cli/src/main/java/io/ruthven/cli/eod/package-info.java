/** The {@code eod} command: the pinned cut, its extract, the archive of earlier trade dates and their closure. */
@NullMarked
package io.ruthven.cli.eod;

import org.jspecify.annotations.NullMarked;
