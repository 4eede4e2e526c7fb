package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/**
 * The servers of a cluster as one replica knows them, sent when a session opens and whenever a field changes. The
 * voters come from the replica's log, and the addresses from its configuration.
 *
 * @param membershipIndex the log index of the voter list; 0 for the list of the bootstrap
 * @param removedIds the former voters
 * @param preferredSite empty if the leader may be in any site
 * @param servers in the order of their IDs. A voter is absent if the replica lacks its address
 */
public record ClusterDirectory(
        long membershipIndex,
        List<Integer> voterIds,
        List<Integer> removedIds,
        String preferredSite,
        List<Server> servers)
        implements Response {
    /** The ordinal is the wire value. */
    public enum Kind {
        VOTER,
        LEARNER,
        SHARD
    }

    /**
     * One server's addresses, each as {@code host:port}.
     *
     * @param httpAddress empty without an HTTP port
     * @param location a replica's site, or a shard server's failure domain
     */
    public record Server(int id, Kind kind, String address, String httpAddress, String location) {
        private void encode(ByteWriter writer) {
            writer.writeByte(id).writeEnum(kind);
            writer.writeString(address).writeString(httpAddress).writeString(location);
        }

        private static Server decode(ByteReader reader) {
            return new Server(
                    reader.readUnsignedByte(),
                    reader.readEnum(Kind.values()),
                    reader.readString(),
                    reader.readString(),
                    reader.readString());
        }
    }

    @Override
    public void encodeFields(ByteWriter writer) {
        writer.writeVarLong(membershipIndex)
                .writeList(voterIds, (id, output) -> output.writeByte(id))
                .writeList(removedIds, (id, output) -> output.writeByte(id))
                .writeString(preferredSite)
                .writeList(servers, Server::encode);
    }

    static ClusterDirectory decode(ByteReader reader) {
        return new ClusterDirectory(
                reader.readVarLong(),
                reader.readList(ByteReader::readUnsignedByte),
                reader.readList(ByteReader::readUnsignedByte),
                reader.readString(),
                reader.readList(Server::decode));
    }
}
