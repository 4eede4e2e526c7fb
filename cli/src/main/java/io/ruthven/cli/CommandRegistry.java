package io.ruthven.cli;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

/** The top-level commands. Only the invoked one is loaded, because picocli's reflection is slow. */
final class CommandRegistry {
    /** Not a resource, because finding one opens every jar of the class path. */
    private static final Map<String, String> CLASS_NAMES = Map.ofEntries(
            Map.entry("backup", "backup.BackupCommand"),
            Map.entry("bench", "bench.BenchCommand"),
            Map.entry("bootstrap", "cluster.BootstrapCommand"),
            Map.entry("credential", "security.CredentialCommand"),
            Map.entry("cut", "cut.CutCommand"),
            Map.entry("history", "cut.HistoryCommand"),
            Map.entry("demo", "bench.DemoCommand"),
            Map.entry("eod", "eod.EndOfDayCommand"),
            Map.entry("fills", "history.FillsCommand"),
            Map.entry("fix-gateway", "fix.FixGatewayCommand"),
            Map.entry("force-quorum", "cluster.ForceQuorumCommand"),
            Map.entry("init", "security.InitCommand"),
            Map.entry("kafka", "kafka.KafkaCommand"),
            Map.entry("learner", "cluster.LearnerCommand"),
            Map.entry("voter", "cluster.VoterCommand"),
            Map.entry("load", "load.LoadCommand"),
            Map.entry("local", "local.LocalCommand"),
            Map.entry("monitor", "monitor.MonitorCommand"),
            Map.entry("pending", "query.PendingCommand"),
            Map.entry("positions", "query.PositionsCommand"),
            Map.entry("changes", "query.ChangesCommand"),
            Map.entry("reconcile", "cut.ReconcileCommand"),
            Map.entry("restore", "backup.RestoreCommand"),
            Map.entry("risk", "risk.RiskCommand"),
            Map.entry("server", "cluster.ServerCommand"),
            Map.entry("shard", "cluster.ShardCommand"),
            Map.entry("source", "eod.SourceCommand"),
            Map.entry("status", "cluster.StatusCommand"),
            Map.entry("takeover", "cluster.TakeoverCommand"),
            Map.entry("transfer-leadership", "cluster.TransferLeadershipCommand"),
            Map.entry("reset-log-time", "cluster.ResetLogTimeCommand"));

    private CommandRegistry() {}

    /** Adds the command that {@code arguments} name to {@code root}; if there is none, all, for help and suggestions. */
    static void addCommands(CommandLine root, List<String> arguments) {
        if (arguments.isEmpty() || !CLASS_NAMES.containsKey(arguments.get(0))) {
            for (String name : new TreeSet<>(CLASS_NAMES.keySet())) {
                root.addSubcommand(name, loadClass(name));
            }
            return;
        }
        String name = arguments.get(0);
        Class<?> commandClass = loadClass(name);
        Class<?> subcommandClass = arguments.size() > 1 ? findSubcommand(commandClass, arguments.get(1)) : null;
        if (subcommandClass == null) {
            root.addSubcommand(name, commandClass);
        } else {
            root.addSubcommand(name, new CommandLine(CommandSpec.create()).addSubcommand(subcommandClass));
        }
    }

    private static @Nullable Class<?> findSubcommand(Class<?> commandClass, String name) {
        for (Class<?> subcommandClass :
                commandClass.getAnnotation(Command.class).subcommands()) {
            if (subcommandClass.getAnnotation(Command.class).name().equals(name)) {
                return subcommandClass;
            }
        }
        return null;
    }

    private static Class<?> loadClass(String name) {
        try {
            return Class.forName(CommandRegistry.class.getPackageName() + "." + CLASS_NAMES.get(name));
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("the class of command '" + name + "' is not on the class path", e);
        }
    }
}
