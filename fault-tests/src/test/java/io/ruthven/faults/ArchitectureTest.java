package io.ruthven.faults;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enforces docs/architecture.md. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.ruthven");

    /** The classes that connect a replica or client to the real machine, and that the simulator never runs. */
    private static final Set<String> ADAPTERS = Set.of(
            "client.file.OutputFile",
            "protocol.FileChecksums",
            "protocol.cut.CutFile",
            "protocol.cut.StoredParts",
            "server.process.CollectionTrigger",
            "server.process.DiskCpuTuner",
            "server.process.HeapHeadroom",
            "server.process.HeapMonitor",
            "server.process.MachineIdentity",
            "server.process.SequencerCpuTuner",
            "server.process.SystemFiles",
            "server.process.ReplicaProcess",
            "server.process.ResumeMemory",
            "server.security.CertificateAuthority",
            "server.security.ClusterInitializer",
            "server.security.CredentialStore",
            "client.config.ReloadingFile",
            "client.config.RevocationList",
            "storage.file.TimeoutDirectory",
            "storage.file.DiskDirectory",
            "storage.file.DiskFile");

    private static final DescribedPredicate<JavaClass> ARE_SIMULATED = resideInAnyPackage(
                    formatPackages("protocol consensus storage rows state history client server shard"))
            .and(resideOutsideOfPackages("..server.warmup"))
            .and(describe(
                    "are not adapters",
                    type -> !ADAPTERS.contains(type.getName().replaceAll("^io\\.ruthven\\.|\\$.*", ""))));

    private static final Pattern NONDETERMINISTIC_MEMBER = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|gc|getenv|getProperty)\\(",
            "java\\.time\\.\\w+\\.(now|system)",
            "java\\.lang\\.Thread\\.(<init>|sleep)",
            "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom)\\.",
            "java\\..*\\.(parallel\\w*|delayedExecutor)\\(",
            "java\\.util\\.concurrent\\.\\w+\\.\\w+Async\\((?!.*Executor)",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.(security\\.SecureRandom|util\\.UUID\\.randomUUID|lang\\.Math\\.random)",
            "java\\.(nio\\.file\\.Files\\.|nio\\.channels\\.|io\\.File|net\\.(Server)?Socket\\.)"));

    @ParameterizedTest
    @CsvSource({
        "runtime, ''",
        "protocol, ''",
        "csv, protocol",
        "consensus, protocol",
        "storage, protocol runtime consensus",
        "rows, protocol",
        "state, protocol rows",
        "history, protocol runtime rows state storage",
        "client, protocol runtime rows",
        "server, protocol runtime consensus storage rows state history client",
        "shard, protocol runtime storage rows client server",
        "http, protocol runtime consensus client server csv",
        "export, protocol csv",
        "risk, protocol csv export",
        "eod, protocol runtime client csv export risk",
        "monitor, protocol rows client csv risk",
        "fix, protocol runtime client csv",
        "kafka, protocol client csv eod",
        "tables, protocol client export",
        "loadgen, protocol runtime client",
        "cli, protocol runtime storage rows state client server shard http csv export risk eod monitor fix kafka tables loadgen"
    })
    void moduleUsesOnlyItsListedModules(String module, String allowedModules) {
        String[] allowedPackages = formatPackages(module + " " + allowedModules);
        classes()
                .that()
                .resideInAPackage(allowedPackages[0])
                .should()
                .onlyDependOnClassesThat(JavaClass.Predicates.resideInAnyPackage(allowedPackages)
                        .or(JavaClass.Predicates.resideOutsideOfPackage("io.ruthven..")))
                .check(CLASSES);
    }

    @Test
    void consensusAndStateUseNoFilesSocketsThreadsOrRandomness() {
        noClasses()
                .that()
                .resideInAnyPackage("io.ruthven.consensus..", "io.ruthven.rows..", "io.ruthven.state..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java\\..*\\.(\\w*File\\w*|Thread|Executors|ForkJoinPool|\\w*Random|Clock)")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.ruthven.(**)")
                .should()
                .beFreeOfCycles()
                // The facade creates its cut and history clients, whose public constructors take the facade.
                .ignoreDependency(
                        JavaClass.Predicates.simpleName("RuthvenClient"),
                        JavaClass.Predicates.simpleName("CutClient")
                                .or(JavaClass.Predicates.simpleName("HistoryClient")))
                .check(CLASSES);
    }

    @Test
    void simulatedCodeUsesNoRealClockThreadSocketFileOrUnseededRandomSource() {
        noClasses()
                .that(ARE_SIMULATED)
                .should()
                .accessTargetWhere(describe(
                        "the target is nondeterministic",
                        access -> NONDETERMINISTIC_MEMBER
                                .matcher(access.getTarget().getFullName())
                                .lookingAt()))
                .check(CLASSES);
    }

    @Test
    void commandsThatNeedNoReplicaFilesUseOnlyThePublicClient() {
        noClasses()
                .that()
                .resideInAPackage("io.ruthven.cli.*..")
                .and()
                .resideOutsideOfPackages("..cli.backup", "..cli.cluster", "..cli.local", "..cli.security")
                .should()
                // The load generator runs with the JVM options of a replica, which need this class.
                .dependOnClassesThat(
                        resideInAnyPackage(formatPackages("server shard history state rows storage consensus"))
                                .and(DescribedPredicate.not(JavaClass.Predicates.simpleName("HeapTuning"))))
                .check(CLASSES);
    }

    /** NullAway checks only the packages with this annotation. */
    @Test
    void everyPackageIsNullMarked() {
        assertThat(CLASSES.stream().map(JavaClass::getPackage).distinct())
                .filteredOn(javaPackage -> !javaPackage.isAnnotatedWith(NullMarked.class))
                .isEmpty();
    }

    @Test
    void consensusIsSingleThreaded() {
        noClasses()
                .that()
                .resideInAPackage("io.ruthven.consensus..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("java\\.util\\.concurrent\\.(?!TimeUnit$).*")
                .check(CLASSES);
    }

    @Test
    void historyCheckerSharesNoCodeWithTheProduct() {
        classes()
                .that()
                .resideInAPackage("io.ruthven.faults.check")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage("io.ruthven.faults.check", "java..", "org.jspecify..")
                .check(CLASSES);
    }

    private static String[] formatPackages(String modules) {
        return Pattern.compile(" ")
                .splitAsStream(modules)
                .map(name -> "io.ruthven." + name + "..")
                .toArray(String[]::new);
    }
}
