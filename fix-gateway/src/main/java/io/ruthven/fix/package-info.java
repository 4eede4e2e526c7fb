/**
 * Books the execution reports of one FIX drop-copy session. The QuickFIX/J session thread maps and submits reports; the
 * thread that runs the gateway awaits their results and then persists the inbound sequence number.
 */
@NullMarked
package io.ruthven.fix;

import org.jspecify.annotations.NullMarked;
