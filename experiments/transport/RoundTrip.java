import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.nio.NioPlatform;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One polling client against each echo server in turn, so that only the server's transport differs. */
public final class RoundTrip {
    private static final int FRAME_BYTES = 64;
    private static final int SAMPLE_COUNT = 20_000;
    private static final long INTERVAL_NS = 100_000;
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 19_871);

    public static void main(String[] arguments) throws Exception {
        for (int run = 0; run < 3; run++) {
            measureNetty();
            for (long spinNs : new long[] {0, 20_000, 200_000}) {
                measureNio(spinNs);
            }
        }
    }

    private static void measureNetty() throws Exception {
        var group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        new ServerBootstrap()
                .group(group)
                .channel(EpollServerSocketChannel.class)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object bytes) {
                        context.writeAndFlush(bytes, context.voidPromise());
                    }
                })
                .bind(ADDRESS)
                .sync();
        measureServer("netty epoll", group);
        group.shutdownGracefully().sync();
    }

    private static void measureNio(long spinNs) throws Exception {
        try (NioPlatform platform = new NioPlatform()) {
            EventLoop loop = platform.startEventLoop("echo", spinNs);
            loop.listen(ADDRESS, connection -> new ConnectionHandler() {
                @Override
                public void onFrame(byte[] buffer, int offset, int length) {
                    connection.send(buffer, offset, length);
                }

                @Override
                public void onClosed(String reason) {}
            });
            measureServer("nio spin " + spinNs / 1000 + " us", loop);
        }
    }

    private static void measureServer(String name, Executor serverThread) throws Exception {
        try (SocketChannel channel = SocketChannel.open(ADDRESS)) {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            sampleRoundTrips(channel);
            long startCpuNs = getCpuNs(serverThread);
            long startNs = System.nanoTime();
            long[] samples = sampleRoundTrips(channel);
            double cores = (double) (getCpuNs(serverThread) - startCpuNs) / (System.nanoTime() - startNs);
            System.out.printf(
                    "%-16s p50 %6.1f us  p99 %6.1f us  server cores %.2f%n",
                    name, samples[SAMPLE_COUNT / 2] / 1e3, samples[SAMPLE_COUNT * 99 / 100] / 1e3, cores);
        }
    }

    private static long getCpuNs(Executor thread) {
        return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, thread)
                .join();
    }

    /** Returns sorted latencies, each measured from its scheduled send time. */
    private static long[] sampleRoundTrips(SocketChannel channel) throws Exception {
        ByteBuffer frame = ByteBuffer.allocateDirect(FRAME_BYTES).put(0, (byte) (FRAME_BYTES - Integer.BYTES));
        long[] samples = new long[SAMPLE_COUNT];
        long scheduledNs = System.nanoTime();
        for (int index = 0; index < SAMPLE_COUNT; index++, scheduledNs += INTERVAL_NS) {
            while (System.nanoTime() < scheduledNs) {
                Thread.onSpinWait();
            }
            channel.write(frame.clear());
            frame.clear();
            while (frame.hasRemaining()) {
                channel.read(frame);
            }
            samples[index] = System.nanoTime() - scheduledNs;
        }
        Arrays.sort(samples);
        return samples;
    }
}
