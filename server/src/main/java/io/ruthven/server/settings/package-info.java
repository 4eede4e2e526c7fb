/** The local tuning of a replica. No result, cut or checkpoint depends on it, so replicas may differ. Owns no thread. */
@NullMarked
package io.ruthven.server.settings;

import org.jspecify.annotations.NullMarked;
