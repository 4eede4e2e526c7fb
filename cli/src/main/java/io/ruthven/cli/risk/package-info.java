/** {@code ruthven risk}: the report's JSON and text forms, and the periodic job. Everything blocks the calling thread. */
@NullMarked
package io.ruthven.cli.risk;

import org.jspecify.annotations.NullMarked;
