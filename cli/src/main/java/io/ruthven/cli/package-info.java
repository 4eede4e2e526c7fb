/** The entry point of the {@code ruthven} command. Each subpackage owns a group of commands; all start on the main thread. */
@NullMarked
package io.ruthven.cli;

import org.jspecify.annotations.NullMarked;
