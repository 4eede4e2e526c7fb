/** The {@code fills} commands and the CSV form of the fill history. Batches are formatted on the common pool. */
@NullMarked
package io.ruthven.cli.history;

import org.jspecify.annotations.NullMarked;
