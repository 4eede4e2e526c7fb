/** The {@code bench} and {@code demo} commands: options, temporary clusters and output for the load generator. */
@NullMarked
package io.ruthven.cli.bench;

import org.jspecify.annotations.NullMarked;
