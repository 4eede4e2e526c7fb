/**
 * Books the execution reports of one FIX drop-copy session. The QuickFIX/J session thread queues reports; the
 * thread that runs the gateway maps and submits them, awaits their results and then
 * persists the inbound sequence number.
 */
@NullMarked
package io.ruthven.fix;

import org.jspecify.annotations.NullMarked;
