/**
 * What all commands share: options, result printing, progress, exit statuses and error reporting. Used from the
 * command's thread unless a class says otherwise.
 */
@NullMarked
package io.ruthven.cli.framework;

import org.jspecify.annotations.NullMarked;
