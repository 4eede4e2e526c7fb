package io.ruthven.state.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Retains the results that a retry could not otherwise learn: rejections, which reserve no identity, and the results of
 * commands that have none. Evaluating such a command again could apply it after later commands of its client.
 */
public final class ClientCatalog {
    public static final int MIN_VERSION = 2;

    /** From this version on, the logged client IDs are bound to their principals. */
    public static final int MIN_BOUND_ID_VERSION = 3;

    /** Above this, the least recently active clients lose their results, and their retries are unknown. */
    static final int MAX_RANGE_COUNT = 1 << 16;

    private static final int ADDITIONS_PER_LIMIT_CHECK = 1 << 12;
    private static final Comparator<ClientRecord> ACTIVITY_ORDER =
            Comparator.comparingLong(ClientRecord::getLastPosition);

    private final ClientTable<ClientRecord> clients =
            new ClientTable<>(ClientRecord::new, ACTIVITY_ORDER, this::addTombstone);
    private final Tombstones tombstones = new Tombstones();
    private final DeferredClients deferred = new DeferredClients();
    private final IntSupplier version;
    private final SequenceRange entryRanges = new SequenceRange();
    private int additionCount;

    /** {@code version} returns the active state machine version. */
    public ClientCatalog(IntSupplier version) {
        this.version = version;
    }

    /** Starts a log entry with commands from {@code position}. Its ranges extend from {@code offset} to its end. */
    public void beginEntry(byte[] payload, int offset, long position) {
        if (additionCount >= ADDITIONS_PER_LIMIT_CHECK) {
            enforceLimit();
        }
        deferred.beginEntry();
        entryRanges.wrap(payload, offset, position);
        while (entryRanges.advance()) {
            if (deferred.getFirstSkippedPosition(entryRanges.clientId) == 0) {
                continue;
            }
            ClientRecord client = clients.find(entryRanges.clientId);
            if (client == null) {
                client = ClientRecord.fromTombstone(tombstones.removeTombstone(entryRanges.clientId));
                clients.add(entryRanges.clientId, client);
            }
            client.discardResultsBefore(entryRanges.oldestPending);
            do {
                additionCount += client.recordCommands(entryRanges) ? 1 : 0;
            } while (entryRanges.isContinued() && entryRanges.advance());
        }
        entryRanges.wrap(payload, offset, position);
        if (!deferred.isEmpty()) {
            deferDependentClients();
        }
    }

    public DeferredClients getDeferred() {
        return deferred;
    }

    /** Returns whether the client of the command at {@code position} of the current entry is deferred. */
    public boolean isSkipped(long position) {
        return position >= deferred.getFirstSkippedPosition(findClientId(position));
    }

    /** Defers the client of the command at {@code position} of the current entry, from that command on. */
    public void deferClientAt(long position) {
        deferClient(findClientId(position), position);
        deferDependentClients();
    }

    private long findClientId(long position) {
        return entryRanges.seekPosition(position) ? entryRanges.clientId : DeferredClients.ANONYMOUS_CLIENT_ID;
    }

    /** No entry with commands of clients resumes one, so its later dependencies can be decided at once. */
    private void deferDependentClients() {
        for (SequenceRange.Dependency dependency : entryRanges.listDependencies()) {
            if (deferred.getFirstSkippedPosition(dependency.originalClientId()) < dependency.position()) {
                deferClient(dependency.clientId(), dependency.position());
            }
        }
    }

    /** Leaves the client's record as if its commands from {@code position} on were not in the log. */
    private void deferClient(long clientId, long position) {
        if (position >= deferred.getFirstSkippedPosition(clientId)) {
            return;
        }
        deferred.deferClient(clientId, position);
        long endSequence = 0;
        boolean hasRange = false;
        for (SequenceRange range = entryRanges.openCursor(); range.advance(); ) {
            hasRange |= range.clientId == clientId;
            if (range.clientId == clientId && range.firstPosition < position) {
                long decidedCount = Math.min(range.commandCount, position - range.firstPosition);
                endSequence = Math.max(endSequence, range.firstSequence + decidedCount);
            }
        }
        ClientRecord client = clients.find(clientId);
        if (client != null && hasRange) {
            client.discardCommandsFrom(endSequence);
        }
    }

    /** Records the result at {@code position} of the current entry, unless the booking's identity determines it. */
    public void recordResult(long position, Command command, Result result) {
        if ((hasIdentity(command) && result.status() != Status.REJECTED) || !entryRanges.seekPosition(position)) {
            return;
        }
        ClientRecord client = clients.find(entryRanges.clientId);
        if (client != null) {
            retainResult(client, position, command, result);
        } else if (version.getAsInt() >= 3) {
            // Later clients of the same entry have evicted this one.
            ClientRecord evicted = ClientRecord.fromTombstone(tombstones.removeTombstone(entryRanges.clientId));
            evicted.recordCommands(entryRanges);
            retainResult(evicted, position, command, result);
            addTombstone(evicted, entryRanges.clientId);
        }
    }

    /** Lets the tombstones expire that only a rejected booking before {@code epochDay} has kept. */
    public void closeDatesBefore(int epochDay) {
        tombstones.closeDatesBefore(epochDay);
    }

    /** Returns whether only a rejection of {@code command} is retained, because its identity determines other results. */
    public static boolean hasIdentity(@Nullable Command command) {
        return command instanceof Booking || command instanceof Group;
    }

    /** Returns the number after that of the client's last logged command. */
    public long getNextSequence(long clientId) {
        ClientRecord client = findClient(clientId);
        return client == null ? 0 : client.getNextSequence();
    }

    /** Returns the result for a retry that is no duplicate booking, or null if the command may enter the log. */
    public @Nullable Result findResult(long clientId, long sequence) {
        ClientRecord client = findClient(clientId);
        return client == null ? null : client.findResult(sequence);
    }

    /** Copies all clients to the empty {@code target}. */
    public void copyTo(ClientCatalog target) {
        target.additionCount = additionCount;
        tombstones.copyTo(target.tombstones);
        deferred.copyTo(target.deferred);
        clients.forEach((client, clientId) -> target.clients.add(clientId, client.copy()));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(additionCount).writeVarLong(clients.getValues().size());
        clients.forEach((client, clientId) -> client.encode(writer.writeLong(clientId), version.getAsInt()));
        if (version.getAsInt() >= 3) {
            tombstones.encode(writer);
        }
        if (Feature.SHARD_SERVERS.isActiveIn(version.getAsInt())) {
            deferred.encode(writer);
        }
    }

    /** Loads this empty catalog. */
    public void decode(ByteReader reader) {
        additionCount = reader.readVarInt(Integer.MAX_VALUE);
        for (int count = reader.readVarInt(ClientTable.MAX_CLIENT_COUNT); count > 0; count--) {
            clients.add(reader.readLong(), ClientRecord.decode(reader, version.getAsInt()));
        }
        if (version.getAsInt() >= 3) {
            tombstones.decode(reader);
        }
        if (Feature.SHARD_SERVERS.isActiveIn(version.getAsInt())) {
            deferred.decode(reader);
        }
    }

    private @Nullable ClientRecord findClient(long clientId) {
        ClientRecord client = clients.find(clientId);
        Tombstones.Tombstone tombstone = client == null ? tombstones.findTombstone(clientId) : null;
        return tombstone == null ? client : ClientRecord.fromTombstone(tombstone);
    }

    private void retainResult(ClientRecord client, long position, Command command, Result result) {
        client.recordResult(entryRanges.firstSequence + position - entryRanges.firstPosition, result);
        additionCount++;
        // One closed date suffices to keep a group from applying.
        Command firstMember = command instanceof Group group ? group.members().get(0) : command;
        if (version.getAsInt() >= 3 && firstMember instanceof Booking booking) {
            client.recordRejectedDate(booking.id().getEpochDay());
        }
    }

    private void addTombstone(ClientRecord client, long clientId) {
        Tombstones.Tombstone tombstone = version.getAsInt() >= 3 ? client.createTombstone(clientId) : null;
        if (tombstone != null) {
            tombstones.addTombstone(tombstone);
        }
    }

    private void enforceLimit() {
        additionCount = 0;
        if (version.getAsInt() >= 3
                && clients.getValues().stream()
                                .mapToLong(ClientRecord::getRangeCount)
                                .sum()
                        > MAX_RANGE_COUNT) {
            clients.getValues().forEach(ClientRecord::mergeSkippedRanges);
        }
        long rangeCount = 0;
        List<ClientRecord> newestFirst = clients.getValues().stream()
                .filter(client -> client.getRangeCount() > 0)
                .sorted(ACTIVITY_ORDER.reversed())
                .toList();
        for (ClientRecord client : newestFirst) {
            if (rangeCount + client.getRangeCount() > MAX_RANGE_COUNT) {
                client.discardResultsBefore(client.getNextSequence());
            }
            rangeCount += client.getRangeCount();
        }
    }
}
