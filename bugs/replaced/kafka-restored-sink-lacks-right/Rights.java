import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Gives the account "heir" every right to the resources of one type whose names begin so. Arguments: broker, type, beginning. */
public final class Rights {
    public static void main(String[] arguments) throws Exception {
        var resources = new ResourcePattern(ResourceType.valueOf(arguments[1]), arguments[2], PatternType.PREFIXED);
        var all = new AccessControlEntry("User:heir", "*", AclOperation.ALL, AclPermissionType.ALLOW);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            admin.createAcls(List.of(new AclBinding(resources, all))).all().get();
        }
    }
}
