/** The JSON, events, metrics and page of the monitor. Each request has a thread. */
@NullMarked
package io.ruthven.monitor.web;

import org.jspecify.annotations.NullMarked;
