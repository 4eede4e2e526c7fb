/**
 * The cluster configuration file and the credentials that it names, for clients and replicas alike. Thread-safe; a
 * worker reloads the files, so event loops never read them.
 */
@NullMarked
package io.ruthven.client.config;

import org.jspecify.annotations.NullMarked;
