package io.tidetable.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidetable.client.Operator;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.Client;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The layers of CONTRIBUTING.md. The simulator and the example jobs are held to theirs by their poms. */
class LayeringTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.tidetable");

    @ParameterizedTest
    @CsvSource({
        "api, ''",
        "wire, ''",
        "net, wire",
        "core, wire",
        "engine, api core wire",
        "storage, core wire",
        "consensus, core wire",
        "client, wire",
        "gateway, client net wire",
        "kafka, client core wire",
        "backup, client storage core wire",
        "node, backup kafka engine storage consensus gateway client core net wire",
        "tools, node backup kafka storage consensus client core net wire",
        "bench, tools client core net wire",
    })
    void importsPointDownward(String layer, String below) {
        String[] allowed = (layer + " " + below)
                .strip()
                .replaceAll("\\w+", "io.tidetable.$0..")
                .split(" ");
        noClasses()
                .that()
                .resideInAPackage(allowed[0])
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.tidetable..").and(resideOutsideOfPackages(allowed)))
                .check(PRODUCT);
    }

    /** The client's public package is the one exception: it opens the classes below it, which take and return its types. */
    @Test
    void noPackagesImportOneAnother() {
        slices().matching("io.tidetable.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(resideInAPackage("io.tidetable.client"), resideInAPackage("io.tidetable.client.*.."))
                .check(PRODUCT);
    }

    /** The public interfaces have static factories, so they must name their implementation. Nothing else may. */
    @Test
    void onlyTheFactoriesKnowTheClientsImplementation() {
        noClasses()
                .that(not(belongToAnyOf(Tidetable.class, Operator.class, Client.class)))
                .should()
                .dependOnClassesThat(belongToAnyOf(Client.class))
                .check(PRODUCT);
    }

    @Test
    void noReadOrUpdateUsesAnOperatorsProcedure() {
        String[] procedures = {"io.tidetable.client.internal.admin", "io.tidetable.client.internal.erasure"};
        noClasses()
                .that(resideOutsideOfPackages(procedures).and(not(belongToAnyOf(Client.class))))
                .should()
                .dependOnClassesThat(resideInAnyPackage(procedures))
                .check(PRODUCT);
    }

    /** The packages of the job API and of the Java client are exempt, since users import their classes. */
    @Test
    void noPackageHasOverThirtyClasses() {
        Map<String, Long> sizes = PRODUCT.stream()
                .filter(type -> type.isTopLevelClass() && !type.getSimpleName().equals("package-info"))
                .map(JavaClass::getPackageName)
                .filter(name ->
                        !List.of("io.tidetable.api", "io.tidetable.client").contains(name))
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        assertThat(sizes).allSatisfy((name, size) -> assertThat(size).as(name).isLessThanOrEqualTo(30));
    }

    @Test
    void theProtocolOwnsNoThreadSocketFileOrClock() {
        noClasses()
                .that()
                .resideInAPackage("io.tidetable.core..")
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                        "java.net..", "java.nio.file..", "java.nio.channels..", "io.netty.channel.."))
                .orShould()
                .dependOnClassesThat(belongToAnyOf(
                        File.class,
                        FileInputStream.class,
                        FileOutputStream.class,
                        RandomAccessFile.class,
                        Thread.class,
                        Executors.class,
                        ExecutorService.class,
                        CompletableFuture.class,
                        LockSupport.class,
                        java.util.Timer.class,
                        Clock.class,
                        ThreadLocalRandom.class,
                        SecureRandom.class))
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .check(PRODUCT);
    }

    /** The compiler inlines the prefixes, so only the sources show their uses. EXPIRY_PREFIX names a stage. */
    @Test
    void onlyTheKindsTakeTheNamesOfTablesSourcesAndStreamsApart() throws IOException {
        String prefix = "((Catalog|Outputs|Feed|Restoring|\\w+Kind(\\.\\w+)?)\\.(?!EXPIRY)\\w*(PREFIX|INFIX)"
                + "|\"(import|retry|output|feed|replaced|undecoded|:held):)";
        Pattern parsing = Pattern.compile("(startsWith|[iI]ndexOf)\\(\\s*" + prefix + "|contains\\(\\s*" + prefix
                + "\"?\\)|" + prefix + "\\.length");
        List<Path> sources = PRODUCT.stream()
                .filter(type -> type.isTopLevelClass() && !type.getPackageName().equals("io.tidetable.wire.kind"))
                .map(type -> Path.of(
                        "..",
                        type.getName().split("\\.", -1)[2],
                        "src/main/java",
                        type.getName().replace('.', '/') + ".java"))
                .filter(Files::exists)
                .toList();
        assertThat(sources).hasSizeGreaterThan(1000);
        for (Path source : sources)
            assertThat(parsing.matcher(Files.readString(source)).results().map(MatchResult::group))
                    .as(source.toString())
                    .isEmpty();
    }

    @Test
    void nothingUsesJavaDeserialisation() {
        noClasses()
                .should()
                .dependOnClassesThat(belongToAnyOf(ObjectInputStream.class))
                .check(PRODUCT);
    }
}
