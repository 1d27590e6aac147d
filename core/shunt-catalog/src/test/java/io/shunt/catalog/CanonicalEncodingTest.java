package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import io.shunt.protocol.codec.CanonicalEncoding;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.NodeRole;
import java.util.List;
import org.junit.jupiter.api.Test;

class CanonicalEncodingTest {
    @Test
    void releaseThatLacksFieldsReproducesTheWritersBytes() throws Exception {
        ClusterState state = ClusterState.newBuilder()
                .setEpoch(7)
                .setRetentionMillis(1_000)
                .addMembers(TestCluster.createMember("rule-1", NodeRole.RULE, 1))
                .addMembers(TestCluster.createMember("rule-0", NodeRole.RULE, 0))
                .build();
        FileDescriptorProto.Builder schema = ClusterState.getDescriptor().getFile().toProto().toBuilder();
        for (DescriptorProto.Builder type : schema.getMessageTypeBuilderList()) {
            if (List.of("ClusterState", "Member").contains(type.getName())) {
                type.removeField(0);
            }
        }
        FileDescriptor otherRelease = FileDescriptor.buildFrom(
                schema.build(),
                ClusterState.getDescriptor().getFile().getDependencies().toArray(FileDescriptor[]::new));

        DynamicMessage parsed =
                DynamicMessage.parseFrom(otherRelease.findMessageTypeByName("ClusterState"), state.toByteString());

        assertThat(parsed.toByteArray()).isNotEqualTo(state.toByteArray());
        assertThat(CanonicalEncoding.encode(parsed).toByteArray()).isEqualTo(state.toByteArray());
        assertThat(CanonicalEncoding.encode(state).toByteArray()).isEqualTo(state.toByteArray());
    }
}
