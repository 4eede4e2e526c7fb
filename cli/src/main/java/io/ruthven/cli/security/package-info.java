/** The commands that create a cluster's configuration and manage its credentials. They edit files and need no cluster. */
@NullMarked
package io.ruthven.cli.security;

import org.jspecify.annotations.NullMarked;
