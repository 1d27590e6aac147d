package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs on plain directories that have the files of a cgroup hierarchy. */
class CgroupsTest {
    @TempDir
    private Path parent;

    @ParameterizedTest
    @CsvSource({"0.25, 2500 10000", "0.025, 1000 40000", "0.0001, 1000 1000000", "0, max 10000"})
    void lengthensThePeriodOnlyForAQuotaBelowTheKernelsMinimum(double cores, String expected) throws IOException {
        Files.writeString(parent.resolve("cgroup.subtree_control"), "memory cpu\n");
        new Cgroups(parent.resolve("run"), List.of("rule-0")).setLimit("rule-0", cores);
        assertThat(parent.resolve("run/rule-0/cpu.max")).hasContent(expected);
    }

    @Test
    void writesTheFilesOfVersion1() throws IOException {
        Files.writeString(parent.resolve("cpu.cfs_quota_us"), "-1\n");
        new Cgroups(parent.resolve("run"), List.of("rule-0")).setLimit("rule-0", 2);
        assertThat(parent.resolve("run/rule-0/cpu.cfs_quota_us")).hasContent("20000");
        assertThat(parent.resolve("run/rule-0/cpu.cfs_burst_us")).hasContent("20000");
        assertThat(parent.resolve("run/rule-0/cpu.cfs_period_us")).hasContent("10000");
    }

    @Test
    void marksANodeAsIdle() throws IOException {
        Files.writeString(parent.resolve("cgroup.subtree_control"), "cpu\n");
        new Cgroups(parent.resolve("run"), List.of("rule-0")).setIdle("rule-0", true);
        assertThat(parent.resolve("run/rule-0/cpu.idle")).hasContent("1");
    }

    @Test
    void refusesAParentWithoutTheCpuController() throws IOException {
        Files.writeString(parent.resolve("cgroup.subtree_control"), "cpuset\n");
        assertThatThrownBy(() -> new Cgroups(parent.resolve("run"), List.of())).hasMessageContaining("--cgroup-parent");
        assertThat(parent.resolve("run")).doesNotExist();
    }
}
