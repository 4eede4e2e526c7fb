/** The {@code monitor} command. */
@NullMarked
package io.ruthven.cli.monitor;

import org.jspecify.annotations.NullMarked;
