/** The {@code fix-gateway} command. It runs the gateway on the main thread until a signal stops it. */
@NullMarked
package io.ruthven.cli.fix;

import org.jspecify.annotations.NullMarked;
