package partitioning;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The entry point of one role, and its connections. Any exception or closed connection ends the process. */
final class RoleProcess {
    static final int CONTROL_CHANNEL = 255;

    final Options options;
    final Options.Role role;
    final ResourceMonitor monitor;
    Link control;
    private final Map<Integer, CompletableFuture<SocketChannel>> acceptedChannels = new ConcurrentHashMap<>();

    interface Task {
        void run() throws Exception;
    }

    private RoleProcess(Options options, Options.Role role) throws IOException {
        this.options = options;
        this.role = role;
        monitor = new ResourceMonitor(InetAddress.getByName(options.hosts[role.hostIndex()]));
    }

    public static void main(String[] arguments) throws Exception {
        Options options = new Options(Arrays.asList(arguments).subList(1, arguments.length));
        Options.Role role = options.roles.get(Integer.parseInt(arguments[0]));
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            System.out.println("FAILED " + options.name + " " + role.getName() + " thread " + thread.getName());
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        new RoleProcess(options, role).runRole();
    }

    private void runRole() throws Exception {
        ServerSocketChannel server = ServerSocketChannel.open().setOption(StandardSocketOptions.SO_REUSEADDR, true);
        InetSocketAddress address = getAddress(role);
        server.bind(options.hosts.length == 1 ? address : new InetSocketAddress(address.getPort()), 256);
        startThread("acceptor", () -> acceptConnections(server));
        if (role.kind() == Options.Kind.COORDINATOR) {
            new Coordinator(this).runPhases();
            Runtime.getRuntime().halt(0);
        }
        control = openLink(Options.Kind.COORDINATOR, 0, 0, CONTROL_CHANNEL, Link.SMALL_BUFFER_BYTES);
        CompletableFuture<Link.Handler> roleHandler = new CompletableFuture<>();
        control.startReader("control", (type, frame) -> {
            if (type == Link.Type.GET_RESOURCES) {
                byte[] text = monitor.takeSample().getBytes(StandardCharsets.UTF_8);
                control.beginFrame(Link.Type.RESOURCES, text.length).put(text);
                control.sendFrame();
            } else {
                roleHandler.get().handleFrame(type, frame);
            }
        });
        roleHandler.complete(
                switch (role.kind()) {
                    case GATEWAY -> new Gateway(this);
                    case GROUP -> new GroupReplica(this);
                    case SHARD -> new ShardReplica(this);
                    case CONSUMER -> new CutConsumer(this);
                    default -> new RootReplica(this);
                });
        control.sendLongs(Link.Type.READY);
        Thread.sleep(Long.MAX_VALUE);
    }

    /** Both ends call this method. The role with the lower ID connects, so the waits cannot form a cycle. */
    Link openLink(Options.Kind kind, int index, int replica, int channelId, int bufferBytes) throws Exception {
        Options.Role peer = options.getRole(kind, index, replica);
        if (peer.id() < role.id()) {
            SocketChannel channel =
                    getAccepted(peer.id() << 8 | channelId).get(options.startTimeoutSeconds, TimeUnit.SECONDS);
            return new Link(channel, peer.getName(), bufferBytes);
        }
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(options.startTimeoutSeconds);
        while (true) {
            try {
                SocketChannel channel = SocketChannel.open(getAddress(peer));
                channel.write(ByteBuffer.allocate(4).putInt(0, role.id() << 8 | channelId));
                return new Link(channel, peer.getName(), bufferBytes);
            } catch (IOException e) {
                if (System.nanoTime() > deadlineNs) {
                    throw e;
                }
                Thread.sleep(500);
            }
        }
    }

    /** Names files by their ordinal on this host, so that later runs reuse the preallocated files. */
    Path getDataFile(String suffix) {
        long ordinal = options.roles.stream()
                .filter(other -> other.hostIndex() == role.hostIndex() && other.id() < role.id())
                .filter(other -> other.kind() == Options.Kind.GROUP || other.kind() == Options.Kind.ROOT)
                .count();
        return Path.of(options.dataDirectory, ordinal + "." + suffix);
    }

    static Thread startThread(String name, Task task) {
        Thread thread = new Thread(
                () -> {
                    try {
                        task.run();
                    } catch (Exception e) {
                        throw new IllegalStateException(e);
                    }
                },
                name);
        thread.start();
        return thread;
    }

    private void acceptConnections(ServerSocketChannel server) throws IOException {
        while (true) {
            SocketChannel channel = server.accept();
            byte[] key = channel.socket().getInputStream().readNBytes(4);
            getAccepted(ByteBuffer.wrap(key).getInt()).complete(channel);
        }
    }

    private CompletableFuture<SocketChannel> getAccepted(int key) {
        return acceptedChannels.computeIfAbsent(key, unused -> new CompletableFuture<>());
    }

    private InetSocketAddress getAddress(Options.Role target) {
        return new InetSocketAddress(options.hosts[target.hostIndex()], options.firstPort + target.id());
    }
}
