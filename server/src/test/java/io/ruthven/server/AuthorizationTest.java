package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.ADMINISTRATOR;
import static io.ruthven.server.InProcessCluster.GATEWAY;
import static io.ruthven.server.InProcessCluster.GATEWAY_SOURCE;
import static io.ruthven.server.InProcessCluster.READER;
import static io.ruthven.server.InProcessCluster.TRADE_DATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.session.AccessRules;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class AuthorizationTest {
    @AutoClose
    private static final InProcessCluster CLUSTER = new InProcessCluster(ReplicaListener.NONE);

    private static final Selection ROWS = new Selection.Rows("", 1, false);
    private static final List<Principal> PRINCIPALS = List.of(ADMINISTRATOR, GATEWAY, READER, Principal.ofReplica(1));

    static Stream<Arguments> listRequestsWithOtherRoles() {
        return Stream.of(
                Arguments.of(new Request.GetStatus(), List.of(Role.GATEWAY, Role.READER, Role.REPLICA)),
                Arguments.of(createRead(new Query.Positions(1, 0)), List.of(Role.GATEWAY, Role.READER, Role.REPLICA)),
                Arguments.of(createRead(Query.Table.ACCOUNTS), List.of(Role.GATEWAY, Role.READER)),
                Arguments.of(createRead(Query.Table.INSTRUMENTS), List.of(Role.GATEWAY, Role.READER)),
                Arguments.of(createRead(Query.Table.CUTS), List.of(Role.READER)),
                Arguments.of(createRead(Query.Table.PENDING_AMENDMENTS), List.of(Role.READER)),
                Arguments.of(createRead(Query.Table.SUMMARY), List.of(Role.READER)),
                Arguments.of(createRead(new Query.Fill(new byte[] {1})), List.of(Role.READER)),
                Arguments.of(
                        createRead(new Query.History(1, 1, HistoryFilter.ofRows(0, 0, false))), List.of(Role.READER)),
                Arguments.of(
                        createRead(new Query.Fill(
                                CLUSTER.createFill(GATEWAY_SOURCE).id().toBytes())),
                        List.of(Role.GATEWAY, Role.READER)),
                Arguments.of(
                        createRead(new Query.Fill(
                                CLUSTER.createFill(GATEWAY_SOURCE + 1).id().toBytes())),
                        List.of(Role.READER)),
                Arguments.of(new Request.GetCutPart(1, 0), List.of(Role.READER, Role.REPLICA)),
                Arguments.of(new Request.GetCutManifest(1), List.of(Role.READER, Role.REPLICA)),
                Arguments.of(createRead(new Query.OpenRead(1, ROWS)), List.of(Role.READER)),
                Arguments.of(
                        createRead(Query.ReadPages.createRelease(new ReadKey(1, 1, ROWS))),
                        List.of(Role.READER, Role.REPLICA)),
                Arguments.of(new Request.GetReadIndex(), List.of(Role.REPLICA)),
                Arguments.of(new Request.RequestCheckpoint(), List.of(Role.REPLICA)),
                Arguments.of(new Request.SubscribeToLog(0), List.of(Role.REPLICA)),
                Arguments.of(new Request.ListFiles(0), List.of(Role.REPLICA)),
                Arguments.of(new Request.FetchFile("checkpoints/1", 0, 4096), List.of(Role.REPLICA)),
                Arguments.of(new Request.ChangeMembership(MembershipChange.removeVoter(1)), List.of()),
                Arguments.of(new Request.Bootstrap(new UUID(1, 2)), List.of()),
                Arguments.of(new Request.TakeOver(new UUID(1, 1), List.of(), true), List.of()),
                Arguments.of(new Request.ForceQuorum(List.of()), List.of()),
                Arguments.of(new Request.TransferLeadership(9), List.of()));
    }

    static Stream<Arguments> listCommandsWithRoles() {
        Fill ownFill = CLUSTER.createFill(GATEWAY_SOURCE);
        Fill foreignFill = CLUSTER.createFill(GATEWAY_SOURCE + 1);
        List<Role> administratorOnly = List.of(Role.ADMINISTRATOR);
        return Stream.of(
                Arguments.of(ownFill, List.of(Role.ADMINISTRATOR, Role.GATEWAY)),
                Arguments.of(foreignFill, administratorOnly),
                Arguments.of(new Group(List.of(ownFill, foreignFill)), administratorOnly),
                Arguments.of(
                        new Cancel(CLUSTER.createFill(GATEWAY_SOURCE + 1).id(), foreignFill.id()), administratorOnly),
                Arguments.of(new CreateCut("request", ""), List.of(Role.ADMINISTRATOR, Role.READER)),
                Arguments.of(new MarkRead(1, ROWS), List.of(Role.ADMINISTRATOR, Role.READER, Role.REPLICA)),
                Arguments.of(
                        new MarkRead(1, new Selection.Accounts(List.of("a"), Selection.Accounts.Scope.ONLY_KEYS)),
                        List.of(Role.ADMINISTRATOR, Role.READER, Role.REPLICA, Role.GATEWAY)),
                Arguments.of(new ReleaseCut(1), administratorOnly),
                Arguments.of(new PutAccount(new Account(2, "other", "")), administratorOnly),
                Arguments.of(new Split(FillId.ofBackOffice(TRADE_DATE, "split"), 1, 2, 1, "reason"), administratorOnly),
                Arguments.of(new Checkpoint(), administratorOnly),
                Arguments.of(new Genesis(new UUID(1, 2), 3, 1), List.of()),
                Arguments.of(new ChecksumReport(ChecksumReport.Subject.CUT, 1, 1, 0, "00"), List.of()));
    }

    @ParameterizedTest
    @MethodSource("listRequestsWithOtherRoles")
    void allowsARequestForAdministratorsAndItsOtherRolesOnly(Request request, List<Role> otherRoles) {
        for (Principal principal : PRINCIPALS) {
            assertThat(CLUSTER.openLeaderSession(principal).findError(request) != ErrorCode.FORBIDDEN)
                    .as("allowed for %s", principal.role())
                    .isEqualTo(principal.equals(ADMINISTRATOR) || otherRoles.contains(principal.role()));
        }
    }

    @ParameterizedTest
    @MethodSource("listCommandsWithRoles")
    void allowsACommandForItsRolesOnly(Command command, List<Role> roles) {
        for (Principal principal : PRINCIPALS) {
            Result result =
                    CLUSTER.openLeaderSession(principal).submitCommands(command).get(0);
            assertThat(result.reason() != Reason.FORBIDDEN)
                    .as("allowed for %s", principal.role())
                    .isEqualTo(roles.contains(principal.role()));
        }
    }

    /** A shard server and the relay of HTTP ask these rules, and know no condition. */
    @ParameterizedTest
    @MethodSource("listRequestsWithOtherRoles")
    void rulesAloneGiveAnAccountReaderNoAccount(Request request) {
        Principal limited = new Principal("limited", Role.ACCOUNT_READER);

        assertThat(AccessRules.allowsRequest(limited, request))
                .isEqualTo(request instanceof Request.GetStatus || request.equals(createRead(Query.Table.INSTRUMENTS)));
        assertThat(CommandType.Category.values())
                .noneMatch(category -> AccessRules.allowsCategory(limited.role(), category));
    }

    private static Request createRead(Query query) {
        return new Request.Read(new ReadBarrier(Watermark.NONE, false), query);
    }
}
