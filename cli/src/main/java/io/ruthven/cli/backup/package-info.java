/** {@code ruthven backup} and {@code ruthven restore}. Both run on the command's thread. */
@NullMarked
package io.ruthven.cli.backup;

import org.jspecify.annotations.NullMarked;
