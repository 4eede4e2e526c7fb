/**
 * Books the execution reports of one FIX drop-copy session. Each report of a logged-on connection is booked or stored,
 * and each range of messages that never arrived is stored as a gap.
 *
 * <p>The connection's I/O thread queues reports, and QuickFIX/J's session thread counts their headers. The thread that
 * runs the gateway passes batches to the booking thread, or to the backlog, and then persists the inbound sequence
 * number. A refresh thread follows reference data and pending amendments.
 */
@NullMarked
package io.ruthven.fix;

import org.jspecify.annotations.NullMarked;
