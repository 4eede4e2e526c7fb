package io.ruthven.client.config;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a replica listens. It serves no HTTP if {@code httpAddress} is null. {@code site} is that of a voter or shard server. */
public record ReplicaAddress(
        int id, InetSocketAddress address, @Nullable InetSocketAddress httpAddress, String site) {
    private static final Pattern HOST_AND_PORT = Pattern.compile("(?:([\\w.-]+)|\\[([\\p{XDigit}:.]+)\\]):(\\d{1,5})");
    private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.\\d{1,3}){3}|::1|(0:){7}1");
    private static final Pattern GROUP_NAME = Pattern.compile("[\\w-]{1,32}");

    /** The wire format has one byte for a replica ID. */
    private static final int MAX_ID = 255;

    public ReplicaAddress {
        checkGroupName("site", site);
    }

    /** Creates an address in the default site. */
    public ReplicaAddress(int id, InetSocketAddress address, @Nullable InetSocketAddress httpAddress) {
        this(id, address, httpAddress, LearnerAddress.DEFAULT_SITE);
    }

    /** Returns a copy in {@code newSite}. */
    public ReplicaAddress withSite(String newSite) {
        return new ReplicaAddress(id, address, httpAddress, newSite);
    }

    /** Parses {@code host:port} or {@code [IPv6]:port}. The host is resolved on each connection attempt. */
    public static InetSocketAddress parseAddress(String text) {
        Matcher matcher = HOST_AND_PORT.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) == 0) {
            throw new IllegalArgumentException("expected host:port, found '" + text + "'");
        }
        String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3)));
    }

    public static String formatAddress(InetSocketAddress address) {
        String host = address.getHostString();
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
    }

    /** Decides from the host's spelling, so that every machine that reads the file agrees. */
    public boolean isLoopback() {
        return isLoopback(address) && (httpAddress == null || isLoopback(httpAddress));
    }

    static void checkId(String serverKind, int id) {
        if (id > MAX_ID) {
            throw new IllegalArgumentException(serverKind + " ID " + id + " exceeds the limit of " + MAX_ID);
        }
    }

    static void checkGroupName(String groupKind, String name) {
        if (!GROUP_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    groupKind + " '" + name + "' must have 1 to 32 letters, digits, hyphens or underscores");
        }
    }

    private static boolean isLoopback(InetSocketAddress address) {
        return LOOPBACK_HOST.matcher(address.getHostString()).matches();
    }
}
