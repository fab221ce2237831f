import java.net.URI;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Makes one call with version 2 of the SDK, after a line on stdin. Arguments: none for a copy, or an upload id and the ETag of part 1. */
public class LongRequest {
    public static void main(String[] arguments) throws Exception {
        S3Client client = S3Client.builder().endpointOverride(URI.create(System.getenv("AWS_ENDPOINT_URL"))).build();
        client.headBucket(it -> it.bucket("masters"));
        System.out.println("READY");
        System.in.read();
        try {
            if (System.getenv("USES_NETTY") != null) {
                S3AsyncClient.builder().endpointOverride(URI.create(System.getenv("AWS_ENDPOINT_URL"))).httpClientBuilder(NettyNioAsyncHttpClient.builder()).build()
                    .copyObject(it -> it.sourceBucket("masters").sourceKey("incoming").destinationBucket("masters").destinationKey("film")).join();
            } else if (arguments.length == 0) {
                client.copyObject(it -> it.sourceBucket("masters").sourceKey("incoming").destinationBucket("masters").destinationKey("film"));
            } else {
                CompletedPart part = CompletedPart.builder().partNumber(1).eTag(arguments[1]).build();
                client.completeMultipartUpload(it -> it.bucket("masters").key("film").uploadId(arguments[0]).multipartUpload(list -> list.parts(part)));
            }
            System.out.println("SUCCEEDED");
        } catch (RuntimeException error) {
            System.out.println("FAILED " + error + ", caused by " + error.getCause());
        }
    }
}
