package io.ruthven.fix;

import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import quickfix.SessionID;
import quickfix.SessionStateListener;
import quickfix.SocketInitiator;

/**
 * Selects the address of an initiator's next connection. QuickFIX/J returns to the first host after every successful TCP
 * connect, and replaces an IP address by the first address of its reverse name. It has no hook for either, so this class
 * rewrites its private array before each attempt. Thread-safe.
 */
final class HostRotation implements SessionStateListener {
    private List<SocketAddress> configuredAddresses = List.of();
    private SocketAddress[] addresses = {};
    private int firstIndex;

    /** Call it after {@code initiator} has created its session, and before the first attempt. */
    synchronized void attachInitiator(SocketInitiator initiator) {
        Object connectTask = readField(initiator.getInitiators().iterator().next(), "reconnectTask");
        addresses = (SocketAddress[]) readField(connectTask, "socketAddresses");
        configuredAddresses =
                Arrays.stream(addresses).map(HostRotation::toUnresolved).toList();
        restoreAddresses();
        initiator.getManagedSessions().forEach(session -> session.addStateListener(this));
    }

    /** After a connection that had a Logon, the configured order applies again. */
    synchronized void handleDisconnect(boolean hadLogon) {
        if (addresses.length > 1) {
            firstIndex = hadLogon ? 0 : (firstIndex + 1) % addresses.length;
            restoreAddresses();
        }
    }

    @Override
    public void onConnectException(SessionID sessionId, Exception exception) {
        restoreAddresses();
    }

    /** Call it when a connection opens. */
    synchronized void restoreAddresses() {
        Arrays.setAll(addresses, index -> configuredAddresses.get((firstIndex + index) % addresses.length));
    }

    /** The host name of an unresolved address is the configured text, so reading it causes no reverse lookup. */
    private static SocketAddress toUnresolved(SocketAddress address) {
        return address instanceof InetSocketAddress resolved
                ? InetSocketAddress.createUnresolved(resolved.getHostString(), resolved.getPort())
                : address;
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
