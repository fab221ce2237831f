#!/usr/bin/env node
// Uploads a file with the AWS SDK for JavaScript, and prints the error of each failed attempt.
//
// Usage: upload.mjs FILE BUCKET KEY

import { createReadStream } from "node:fs";
import { S3Client } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";

const [path, Bucket, Key] = process.argv.slice(2);
const client = new S3Client();
const logFailure = (next) => (request) =>
  next(request).catch((error) => {
    console.log(`${error.name}: ${error.message}`);
    throw error;
  });
client.middlewareStack.add(logFailure, { step: "deserialize", priority: "high" });
await new Upload({ client, params: { Bucket, Key, Body: createReadStream(path) } }).done();
