import com.amazonaws.client.builder.AwsClientBuilder.EndpointConfiguration;
import com.amazonaws.services.s3.*;
import com.amazonaws.services.s3.model.*;

/** Sends the ObjectMetadata of a response back in a request, with version 1 of the SDK. */
public class CopyMetadata {
    public static void main(String[] arguments) {
        String bucket = "masters";
        AmazonS3 client = AmazonS3ClientBuilder.standard()
            .withEndpointConfiguration(new EndpointConfiguration(System.getenv("AWS_ENDPOINT_URL"), "us-east-1")).build();
        client.putObject(bucket, "film", "master");
        runCall("copyObject", () -> {
            ObjectMetadata metadata = client.getObjectMetadata(bucket, "film").clone();
            metadata.addUserMetadata("rights", "cleared");
            client.copyObject(new CopyObjectRequest(bucket, "film", bucket, "film").withNewObjectMetadata(metadata));
        });
        runCall("putObject", () -> {
            S3Object source = client.getObject(bucket, "film");
            client.putObject(bucket, "copy", source.getObjectContent(), source.getObjectMetadata());
        });
    }

    static void runCall(String name, Runnable call) {
        try {
            call.run();
            System.out.println("SUCCEEDED " + name);
        } catch (RuntimeException error) {
            Throwable cause = error;
            while (cause.getCause() != null) cause = cause.getCause();
            System.out.println("FAILED " + name + ": " + error.getMessage() + ", caused by " + cause);
        }
    }
}
