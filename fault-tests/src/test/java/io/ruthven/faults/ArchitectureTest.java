package io.ruthven.faults;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.ruthven");

    private static final String NONDETERMINISTIC_METHODS = String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|getProperty|identityHashCode)\\(.*",
            "java\\.lang\\.Math\\.random\\(.*",
            "java\\.util\\.UUID\\.randomUUID\\(.*",
            "java\\.time\\.\\w+\\.now\\(.*",
            "java\\.util\\..*\\.parallel(Stream)?\\(.*");

    @ParameterizedTest
    @CsvSource({
        "runtime, ''",
        "protocol, ''",
        "csv, ''",
        "consensus, protocol",
        "storage, protocol runtime consensus",
        "state, protocol",
        "history, protocol runtime state storage",
        "client, protocol runtime",
        "server, protocol runtime consensus storage state history client",
        "http, protocol runtime consensus client server",
        "risk, protocol csv",
        "fix, protocol runtime client csv",
        "loadgen, protocol runtime client",
        "cli, protocol runtime storage state client server http csv risk fix loadgen"
    })
    void moduleUsesOnlyItsListedModules(String module, String allowedModules) {
        String[] allowedPackages = Pattern.compile(" ")
                .splitAsStream(module + " " + allowedModules)
                .map(name -> "io.ruthven." + name + "..")
                .toArray(String[]::new);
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
                .resideInAnyPackage("io.ruthven.consensus..", "io.ruthven.state..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java\\..*\\.(\\w*File\\w*|Thread|Executors|ForkJoinPool|\\w*Random|Clock)")
                .check(CLASSES);
    }

    @Test
    void consensusAndStateReadNoClockOrEnvironment() {
        noClasses()
                .that()
                .resideInAnyPackage("io.ruthven.consensus..", "io.ruthven.state..")
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "the target is nondeterministic",
                        access -> access.getTarget().getFullName().matches(NONDETERMINISTIC_METHODS)))
                .check(CLASSES);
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
}
