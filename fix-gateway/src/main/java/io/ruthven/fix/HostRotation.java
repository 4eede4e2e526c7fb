package io.ruthven.fix;

import java.lang.reflect.Field;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import quickfix.SocketInitiator;

/**
 * Selects an initiator's next host after a connection without a Logon. QuickFIX/J returns to the first host after every
 * successful TCP connect and has no hook for that choice, so this class rotates its private array. Thread-safe.
 */
final class HostRotation {
    private List<SocketAddress> configuredAddresses = List.of();
    private SocketAddress[] addresses = {};
    private int firstIndex;

    /** Requires that {@code initiator} has started. */
    synchronized void attachInitiator(SocketInitiator initiator) {
        Object connectTask = readField(initiator.getInitiators().iterator().next(), "reconnectTask");
        addresses = (SocketAddress[]) readField(connectTask, "socketAddresses");
        configuredAddresses = List.of(addresses);
    }

    /** After a connection that had a Logon, the configured order applies again. */
    synchronized void handleDisconnect(boolean hadLogon) {
        if (addresses.length > 1) {
            firstIndex = hadLogon ? 0 : (firstIndex + 1) % addresses.length;
            Arrays.setAll(addresses, index -> configuredAddresses.get((firstIndex + index) % addresses.length));
        }
    }

    private static Object readField(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read field " + name + " of " + owner.getClass(), e);
        }
    }
}
