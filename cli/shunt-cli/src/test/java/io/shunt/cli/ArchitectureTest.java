package io.shunt.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaConstructor;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.shunt.client.ClusterAdmin;
import io.shunt.client.ScreenResult;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.query.cost.Optimizer;
import io.shunt.query.plan.PhysicalPlan;
import io.shunt.query.replan.Reoptimizer;
import io.shunt.query.replan.Revision;
import java.lang.reflect.Executable;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the dependencies between the modules, each of which is the package {@code io.shunt.NAME}. */
class ArchitectureTest {
    /** A module may depend only on the modules of earlier layers. */
    private static final List<List<String>> LAYERS = List.of(
            List.of("api"),
            List.of("protocol", "json", "checker"),
            List.of("transport", "testkit", "rules", "storage"),
            List.of("catalog", "worker", "query", "client", "rulefile"),
            List.of("coordinator", "baselines"),
            List.of("raft", "http", "decisionlog", "examples"),
            List.of("node"),
            List.of("launcher", "workload"),
            List.of("bench", "simulator"),
            List.of("cli"));

    /** The packages that the simulator runs on its virtual clock. */
    private static final String[] STATE_MACHINE_PACKAGES = {
        "io.shunt.protocol..",
        "io.shunt.query..",
        "io.shunt.storage..",
        "io.shunt.catalog..",
        "io.shunt.worker..",
        "io.shunt.coordinator..",
        "io.shunt.node",
        "io.shunt.node.fault"
    };

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/protocol/wire/"))
            .importPackages("io.shunt");

    @Test
    void assignsEveryModuleToALayer() {
        assertThat(CLASSES.stream()
                        .map(type -> type.getPackageName().split("\\.", -1)[2])
                        .distinct())
                .isSubsetOf(LAYERS.stream().flatMap(List::stream).toList());
    }

    @Test
    void dependenciesPointDownward() {
        for (int index = 0; index < LAYERS.size(); index++) {
            for (String module : LAYERS.get(index)) {
                checkDependsOnNone(module, LAYERS.stream().skip(index));
            }
        }
    }

    @Test
    void publicClientApiHasNoWireTypes() {
        assertThat(Stream.of(ShuntClient.class, ClusterAdmin.class, ScreenResult.class)
                        .flatMap(type -> Stream.concat(Stream.of(type.getMethods()), Stream.of(type.getConstructors())))
                        .map(Executable::toGenericString))
                .isNotEmpty()
                .noneMatch(signature -> signature.contains("io.shunt.protocol.wire.")
                        || signature.contains("com.google.protobuf.")
                        || signature.contains("WireClient"));
    }

    @Test
    void checkerDependsOnApiAlone() {
        checkDependsOnNone("checker", LAYERS.stream().skip(1));
    }

    /** A query records a change only with a {@link Revision}, and runs rows only under a {@link PhysicalPlan}. */
    @Test
    void everyPlanAndRevisionComesFromTheReoptimizer() {
        assertThat(listCallers(Revision.class, JavaConstructor.CONSTRUCTOR_NAME))
                .containsOnly(Reoptimizer.class.getName());
        assertThat(listCallers(PhysicalPlan.class, JavaConstructor.CONSTRUCTOR_NAME))
                .containsOnly(Optimizer.class.getName());
        assertThat(listCallers(Optimizer.class, "optimize")).containsOnly(Reoptimizer.class.getName());
        assertThat(listCallers(Reoptimizer.Query.class, "applyPlan")).containsOnly(Reoptimizer.class.getName());
        assertThat(listCallers(Reoptimizer.Replaceable.class, "replace")).containsOnly(Reoptimizer.class.getName());
    }

    /** Any other class uses {@code CatalogState.createTopologyCommand}, without which its audit events would have no time. */
    @Test
    void onlyClassesThatRecordTheOriginPutATopologyIntoACommand() {
        assertThat(listCallers(CatalogCommand.Builder.class, "setTopology"))
                .filteredOn(name -> !name.startsWith("io.shunt.protocol.wire."))
                .extracting(name -> name.substring(name.lastIndexOf('.') + 1))
                .containsOnly(
                        "CatalogState",
                        "RequestEvaluator",
                        "ProposalEvaluator",
                        "Backups",
                        "FirstTopology",
                        "RecoveredState");
    }

    /** Returns the top-level classes that use the member {@code memberName} of {@code owner} or of a subtype. */
    private static List<String> listCallers(Class<?> owner, String memberName) {
        return CLASSES.stream()
                .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                .filter(access -> access.getName().equals(memberName)
                        && access.getTargetOwner().isAssignableTo(owner))
                .map(access -> access.getOriginOwner().getName().replaceFirst("\\$.*", ""))
                .toList();
    }

    @Test
    void stateMachinesImportNeitherNettyNorRatis() {
        noClasses()
                .that()
                .resideInAnyPackage(STATE_MACHINE_PACKAGES)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.netty..",
                        "org.apache.ratis..",
                        "io.shunt.transport..",
                        "io.shunt.raft..",
                        "io.shunt.http..")
                .check(CLASSES);
    }

    private static void checkDependsOnNone(String module, Stream<List<String>> layers) {
        String[] forbiddenPackages = layers.flatMap(List::stream)
                .filter(other -> !other.equals(module))
                .map(other -> "io.shunt." + other + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("io.shunt." + module + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbiddenPackages)
                .allowEmptyShould(true)
                .check(CLASSES);
    }
}
