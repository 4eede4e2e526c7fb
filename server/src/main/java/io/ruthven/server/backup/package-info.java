/** The backup of a stopped replica, which replays its log without consensus on a platform of its own. */
@NullMarked
package io.ruthven.server.backup;

import org.jspecify.annotations.NullMarked;
