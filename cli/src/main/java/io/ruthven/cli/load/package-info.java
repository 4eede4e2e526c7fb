/**
 * {@code ruthven load}: turns the rows of a file into log commands. Reader threads parse, then the main thread submits; results arrive
 * on the clients' event loops and return to it through {@link io.ruthven.cli.load.ResultWindow}.
 */
@NullMarked
package io.ruthven.cli.load;

import org.jspecify.annotations.NullMarked;
