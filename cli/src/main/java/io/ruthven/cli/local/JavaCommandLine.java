package io.ruthven.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.ruthven.cli.Main;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Builds the command line of a child JVM, with the options that {@code bin/ruthven} would use. */
public final class JavaCommandLine {
    private JavaCommandLine() {}

    /** Returns a mutable command line, up to the main class, with the options of {@code bin/jvm/PROFILE.options}. */
    public static List<String> createCommand(String profile, List<String> jvmOptions) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(readOptions("common.options"));
        command.addAll(readOptions(profile + ".options"));
        if (profile.equals("server") && !hasShenandoah()) {
            command.addAll(readOptions("g1.options"));
        }
        if (profile.equals("server") && Runtime.getRuntime().availableProcessors() < 4) {
            command.addAll(readOptions("small-server.options"));
        }
        Pattern.compile("\\S+")
                .matcher(Objects.requireNonNullElse(System.getenv("RUTHVEN_JAVA_OPTIONS"), ""))
                .results()
                .forEach(option -> command.add(option.group()));
        command.addAll(jvmOptions);
        command.add(Main.class.getName());
        return command;
    }

    private static boolean hasShenandoah() {
        try {
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("ShenandoahGCHeuristics");
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    /** The build copies the files of bin/jvm into this package. */
    private static List<String> readOptions(String resourceName) {
        try (InputStream input = Objects.requireNonNull(JavaCommandLine.class.getResourceAsStream(resourceName))) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
